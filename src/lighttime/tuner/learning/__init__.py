"""What measured runs show about the links."""
