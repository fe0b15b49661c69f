"""What a function depends on without referring to it: variables, settings and patches."""
