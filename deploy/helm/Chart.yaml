apiVersion: v2
name: dunlin
description: A log search cluster whose only durable state is an S3 bucket.
type: application
version: 0.6.0
appVersion: "0.6.0"
