"""The import graph of the protocol core."""

from graphlib import TopologicalSorter

import grimp


def test_protocol_has_no_import_cycle_even_for_type_checking():
    graph = grimp.build_graph("lighttime", exclude_type_checking_imports=False, cache_dir=None)
    modules = graph.find_descendants("lighttime.protocol")
    imports = {name: graph.find_modules_directly_imported_by(name) & modules for name in modules}
    # A cycle raises `CycleError`, which names its modules.
    assert set(TopologicalSorter(imports).static_order()) == modules
