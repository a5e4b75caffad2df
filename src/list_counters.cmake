# Writes the names of the core's counters to OUTPUT, from the SOURCES that count them, so that no list can fall
# behind. A name is a string that is given to count(), or any other of lower-case words joined by _ or a dot.
set(names "")
foreach(source ${SOURCES})
  file(READ ${source} text)
  string(REGEX REPLACE "(//|#include)[^\n]*" "" text "${text}")
  string(REGEX MATCHALL "\"[a-z][a-z0-9]*([._][a-z0-9]+)+\"|(count|problem)\\(\"[a-z0-9]+\"" found "${text}")
  list(APPEND names ${found})
endforeach()
list(TRANSFORM names REPLACE "^[a-z]+\\(" "")
list(REMOVE_DUPLICATES names)
list(SORT names)
list(JOIN names ",\n" text)
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT "${text}\n")
