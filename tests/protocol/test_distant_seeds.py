"""Seeds of `verification.fault_simulation --distant` that have shown bugs."""

from verification.fault_simulation import check_seed


def test_no_bulk_starts_while_expedited_bundles_are_rerouted_at_the_end_of_a_contact():
    assert check_seed(640_338, is_distant=True).failures == []


def test_submission_of_most_of_a_store_is_delivered_against_opposing_traffic():
    assert check_seed(642_931, is_distant=True).failures == []


def test_backlogs_with_space_for_only_their_last_fragments_drain():
    result = check_seed(647_108, is_distant=True)
    assert result.failures == []
    assert result.counts["submissions delivered"] == 31
