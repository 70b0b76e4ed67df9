"""Links to peers, and the credit under which rows cross them."""
