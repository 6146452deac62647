"""Plants each kind of violation in an honest record, and expects the judge to find it."""
