#!/bin/sh
# Only the form's POST admits, since a browser may fetch a link that nobody chose.
if [ "$REQUEST_METHOD" != POST ]; then
  next=index.html
elif sudo -n tidemeshctl admit "$REMOTE_ADDR" 24h; then
  next=welcome.html
else
  next=retry.html
fi
printf 'Status: 303\r\nLocation: %s\r\n\r\n' "$next"
