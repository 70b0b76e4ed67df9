"""The time that each user-facing interface takes."""
