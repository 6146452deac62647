"""A check of Touchline Edge from outside, written from its documents alone. See PROMISES.md."""
