"""What `orbitsplit plan` computes for a job or a sweep, without training."""
