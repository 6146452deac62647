// Adds invented sessions to a stopped edge's ledger, for report_speed.py. The same arguments give the same
// sessions. Each took turns of 30 s among three sponsors, and one member in six has two sessions.
#include <iostream>
#include <random>

#include "sessions/model/record_codec.h"
#include "sessions/storage/disk_keys.h"
#include "store/sqlite_file.h"

namespace touchline {
namespace {

sessions::record invent(std::uint64_t index, std::mt19937_64& random) {
  constexpr segment_number turn = 15;
  constexpr segment_number turns = 210;
  const auto skewed = [&](std::uint64_t count) { return random() % ((random() % count) + 1); };
  constexpr std::array countries{"GB", "IE", "ES", "DE", "FR", "SE", "US", "BR"};
  const std::string_view country = countries.at(skewed(countries.size()));
  sessions::record made{.control =
                            sessions::control_ref({.viewer = {(index * 6 / 7 * 2) + 1,
                                                              {{country[0], country[1]}},
                                                              static_cast<std::uint16_t>(skewed(3))}})};
  const segment_number end = turns - skewed(turns / 2);
  for (segment_number each = skewed(turns / 2); each < end; ++each) {
    made.runs.push_back(
        {each * turn, (each * turn) + turn - 1, 0, static_cast<std::uint16_t>((index + each) % 3)});
  }
  return made;
}

void fill(const std::vector<std::string>& words) {
  store::sqlite_file ledger(words.at(1));
  const auto shards = static_cast<shard_id>(std::stoul(words.at(2)));
  const std::uint64_t session_count = std::stoull(words.at(3));
  constexpr std::uint64_t log_serial = std::uint64_t{1} << 32;
  for (shard_id shard = 0; shard < shards; ++shard) {
    std::mt19937_64 random(shard);
    std::string records;
    for (std::uint64_t index = shard; index < session_count; index += shards) {
      const sessions::session_key key{random(), 1};
      sessions::pack(records, key, invent(index, random));
    }
    ledger.commit(std::array{store::edit{
        store::edit::action::put,
        sessions::disk_keys::make(sessions::disk_keys::log, log_serial + shard, shard, match_id{1}),
        std::move(records)}});
  }
}

}  // namespace
}  // namespace touchline

int main(int count, char** arguments) try {
  touchline::fill({arguments, arguments + count});
} catch (const std::exception& failure) {
  std::cerr << failure.what() << "\nUsage: touchline_fill_ledger LEDGER.db SHARDS SESSIONS\n";
  return 1;
}
