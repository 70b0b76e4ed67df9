apiVersion: v2
name: headrace
description: A Headrace coordinator with a standby, and worker pools that KEDA scales from and to zero.
type: application
version: 0.2.0
