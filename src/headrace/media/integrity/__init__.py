"""Checks of a container's structure, for the damage that FFmpeg's demuxers skip silently."""
