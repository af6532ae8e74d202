"""`lighttime calibrate`: an error model from a log of flown passes."""
