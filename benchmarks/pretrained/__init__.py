"""Short jobs with pretrained models, timed from the start of the command."""
