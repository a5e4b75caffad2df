#!/bin/sh
# The captive portal API of RFC 8908.
if answer=$(sudo -n tidemeshctl captive "$REMOTE_ADDR"); then
  printf 'Content-Type: application/captive+json\r\nCache-Control: no-store\r\n\r\n%s\n' "$answer"
else
  printf 'Status: 503\r\nRetry-After: 2\r\n\r\n'
fi
