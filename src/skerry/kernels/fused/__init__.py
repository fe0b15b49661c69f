"""Working out a formula of many elementwise steps in one pass over memory."""
