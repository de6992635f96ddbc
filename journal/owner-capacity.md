# What searches may take from an owner

## Problem

At `tenth` an indexer went from 0.9 to between 1.4 and 1.7 of its 2 cores when searches began. From empty caches it sent 143 MB/s, its whole link, and a tenth of the bulks failed.
Views were the longest phase of 11 to 56% of the slow searches ([measurements](where-time-goes.md)).
