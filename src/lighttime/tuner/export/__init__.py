"""Settings as configuration files of flight software."""
