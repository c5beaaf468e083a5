"""Store-and-forward between the relays and a ground core: carriers, and the relay that uses them."""
