"""What each stage costs, and the plan that follows from it."""
