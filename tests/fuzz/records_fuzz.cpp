// Any bytes can be read as stored session records, and a record that is read survives being stored again.
#include "harness.h"
#include "sessions/model/record_codec.h"

void fuzz_one(std::string_view input) {
  namespace sessions = touchline::sessions;
  for (sessions::record_reader reader(input); reader.next();) {
    std::string stored;
    sessions::pack(stored, reader.key(), reader.value());
    sessions::record_reader again(stored);
    require(again.next() && again.key() == reader.key());
    std::string stored_again;
    sessions::pack(stored_again, again.key(), again.value());
    require(stored_again == stored && !again.next());
  }
}
