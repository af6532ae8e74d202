"""The files that `lighttime tune` writes."""
