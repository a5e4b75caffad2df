"""Makes the sources of a pretended next release, which adds to the wire in each way that docs/wire.md allows.

With a folder, it writes the altered copies there. With none, it prints their names as a CMake list.
"""

import sys
from pathlib import Path

SOURCES = Path(__file__).resolve().parents[2] / "src"

PRELUDE = """#include "core/topic.hpp"
[[maybe_unused]] static tidemesh::Buffer with_field(tidemesh::Bytes message, size_t longest) {
  tidemesh::Writer out;
  out.put(message);
  if (!message.empty() && message.size() + 2 <= longest) out.varint(999);
  return out.take();
}
[[maybe_unused]] static tidemesh::Buffer new_message() { return message(tidemesh::Topic{250}).u32(7).take(); }
"""

# For each file, words that occur once in it, and what replaces them. OLD stands for those words.
ADDITIONS = {
    # A field on every message: to a neighbour, to any router, and in a parcel.
    "babel/speaker.cpp": {
        "send_message(neighbour, message)":
            "send_message(neighbour, with_field(message, kLeastLongestMessage))",
        "multicast(message, urgency)": "multicast(with_field(message, kLeastLongestMessage), urgency)",
        "set_beacon(message)": "set_beacon(with_field(message, kLeastLongestMessage))",
    },
    "mesh/courier.cpp": {
        "context_.id}, 0, payload);": "context_.id}, 0, with_field(payload, kMaxPayload));",
    },
    "admin/channels.cpp": {
        "queue.push_back(std::move(message));": "queue.push_back(with_field(message, kMaxMessage));",
    },
    "admin/rows.cpp": {"return out.take();": "out.varint(999); OLD"},
    # A field on Identity and on Probe.
    "babel/wire_write.cpp": {
        ".u8(identity.hello.count())": "OLD.varint(999)",
        "->u16(probe.held)": "OLD.varint(999)",
    },
    # A message of a new topic. Its version tells how many records of the new kinds it has.
    "admin/admin.cpp": {
        "channels_.open(neighbour, id);": "OLD channels_.send(neighbour, new_message());",
        ".version = installation.version,":
            '.version = "next+" + std::to_string(records.count(records::RecordSet::unknown)),',
    },
    # A field in a ban, and a lasting kind of record. Today's tidemeshctl would not sign that.
    "records/bans.cpp": {
        "records.post(name, to_value(fresh));":
            """records.post(name, to_value(fresh) + '7');
               if (!records.context().settings.operator_key)
                 records.post(records.new_name(Kind{40}), "new");""",
    },
    # A kind that expires.
    "records/admissions.cpp": {
        "return records.give(":
            'records.merge({.name = {Kind{200}, phone.number()},'
            ' .ends = order.record.ends, .value = "n"}); OLD',
    },
}


def write_copies(folder: Path) -> None:
    for file, additions in ADDITIONS.items():
        text = (SOURCES / file).read_text()
        for old, new in additions.items():
            if text.count(old) != 1:
                sys.exit(f"src/{file} no longer has exactly one `{old}`: update {__file__}")
            text = text.replace(old, new.replace("OLD", old))
        (folder / file).parent.mkdir(parents=True, exist_ok=True)
        (folder / file).write_text(PRELUDE + text)


if __name__ == "__main__":
    if len(sys.argv) > 1:
        write_copies(Path(sys.argv[1]))
    else:
        print(";".join(ADDITIONS), end="")
