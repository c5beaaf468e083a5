"""The checks that only a job with ground stations has, and its forms of P4's deadlines."""
