import weakref

import numpy as np

from lighttime.ledger.columns import batch_rows


def test_suspended_batching_retains_only_the_current_chunk():
    references = []

    def create_chunk(index):
        chunk = np.full((4, 2), index)
        references.append(weakref.ref(chunk))
        return chunk

    batches = batch_rows(map(create_chunk, range(4)), 10)
    batch = next(batches)
    assert batch[:, 0].tolist() == [0] * 4 + [1] * 4 + [2] * 2
    batch_reference = weakref.ref(batch)
    del batch
    assert batch_reference() is None
    assert [reference() is not None for reference in references] == [False, False, True]
    assert [batch[:, 0].tolist() for batch in batches] == [[2] * 2 + [3] * 4]
