# D44: `evacuate` panicked in Redis sessions

A model tester found it independently. It is the same bug as [H65](H65-evacuate-panics-in-redis-sessions.md), with the same fix and test.
