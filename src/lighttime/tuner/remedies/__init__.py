"""Changes that recover undelivered or late submissions, and losses that cause them."""
