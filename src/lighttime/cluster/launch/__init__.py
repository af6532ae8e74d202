"""Starting, watching, resuming and stopping runs."""
