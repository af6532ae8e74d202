"""The archives of runs that earlier releases wrote."""

import tarfile


def extract_archive(path, output_directory):
    with tarfile.open(path) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # new in Python 3.11.4
        archive.extractall(output_directory)
