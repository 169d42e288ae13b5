# Durable timers
