"""`lighttime passes`: which passes to request, and which to release."""
