// Records packed end to end: the one form that they have in rounds, in repairs, in the log and in snapshots.
// A viewer's part of a round takes 19 bytes, or 31 once the preferences have changed.
//
//   record = key:12 bytes, version, [choice, unless version is 0], number of runs, run...
//   run    = gap since the last run, length - 1, version XOR the record's, sponsor        (all varints)
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <span>
#include <string>
#include <string_view>

#include "sessions/model/record.h"

namespace touchline::sessions {

void pack(std::string& out, const session_key& key, const preferences& chosen,
          std::span<const run> runs = {});

class record_reader {
 public:
  explicit record_reader(std::string_view packed);

  /// False at the end, and at the first malformed record.
  bool next();
  [[nodiscard]] const session_key& key() const { return key_; }
  [[nodiscard]] const record& value() const { return value_; }

 private:
  bool read_preferences();
  bool read_run(std::uint64_t& from);

  google::protobuf::io::CodedInputStream input_;
  session_key key_;
  record value_;
};

}  // namespace touchline::sessions
