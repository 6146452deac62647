"""Publishers, viewers and an operator, who write down all that they send and get back."""
