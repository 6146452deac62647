// Records packed end to end: the one form that they have in rounds, in repairs, in the log and in snapshots.
// A viewer's part of a round takes 19 bytes, or about 24 once the preferences have changed.
//
//   record  = key:12 bytes, [control], version, [choice, unless version is 0], number of runs, run...
//   control = 2^53 (which no version reaches), length, a wire::session_control
//   run     = gap since the last run, length - 1, version XOR the record's, sponsor
//
// Numbers are varints. Format 1 is the same without `control`.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <span>
#include <string>
#include <string_view>

#include "sessions/model/record.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

constexpr std::size_t packed_key_bytes = 12;

void pack(std::string& out, const session_key& key, const preferences& chosen,
          std::span<const run> runs = {});
void pack(std::string& out, const session_key& key, const record& whole);

/// The replica did not take some of the batch's runs.
inline bool has_refusal(const wire::answer& answer) {
  return std::ranges::any_of(answer.updates(), &wire::record_update::has_refused_from);
}

class record_reader {
 public:
  explicit record_reader(std::string_view packed);

  /// False at the end, and at the first malformed record.
  bool next();
  [[nodiscard]] const session_key& key() const { return key_; }
  [[nodiscard]] const record& value() const { return value_; }

 private:
  bool read_control();
  bool read_preferences();
  bool read_run(std::uint64_t& from);

  google::protobuf::io::CodedInputStream input_;
  session_key key_;
  record value_;
};

}  // namespace touchline::sessions
