"""The fixed-point merge, its checksums and the matrix functions of the server optimisers."""
