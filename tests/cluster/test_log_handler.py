import logging
from unittest.mock import Mock

import pytest

from lighttime.cluster.local.log_handler import LogHandler


@pytest.mark.parametrize(("error_type", "has_traceback"), [(OSError, False), (TypeError, True)])
def test_only_a_failed_write_prints_no_traceback(capsys, error_type, has_traceback):
    handler = LogHandler(Mock(write=Mock(side_effect=error_type)))
    handler.emit(logging.makeLogRecord({"msg": "the disk is full"}))
    assert ("Traceback" in capsys.readouterr().err) == has_traceback
