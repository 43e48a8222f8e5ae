module quorate/journal/experiments/transport

go 1.26.8
