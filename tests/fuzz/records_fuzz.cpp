// Any bytes can be read as stored session records, and a record that is read survives being stored again.
#include "harness.h"
#include "sessions/model/record_codec.h"

namespace sessions = touchline::sessions;

namespace {

std::string stored_form(const sessions::record_reader& reader) {
  std::string stored;
  if (const auto& member = reader.member()) {
    sessions::pack_member(stored, reader.key(), member->added, member->removed);
  } else if (const auto& mark = reader.mark()) {
    sessions::pack_mark(stored, *mark);
  } else {
    sessions::pack(stored, reader.key(), reader.value());
  }
  return stored;
}

}  // namespace

void fuzz_one(std::string_view input) {
  for (sessions::record_reader reader(input); reader.next();) {
    const std::string stored = stored_form(reader);
    sessions::record_reader again(stored);
    require(again.next() && again.key() == reader.key());
    require(stored_form(again) == stored && !again.next());
  }
}
