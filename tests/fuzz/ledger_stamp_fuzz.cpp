// Any bytes can be read as a ledger's stamp and gaps. What is read survives being stored again, and no stamp
// that the disk has just checked or made is taken for a rollback.
#include <algorithm>
#include <limits>

#include "harness.h"
#include "io/loop.h"
#include "sessions/storage/disk_keys.h"
#include "sessions/storage/ledger_stamp.h"

namespace sessions = touchline::sessions;
namespace store = touchline::store;

namespace {

class silent_disk final : public store::disk {
  void commit(std::vector<store::edit> /*edits*/,
              std::function<void(const store::outcome&)> /*done*/) override {}
  void read(std::string /*prefix*/, store::fetch /*wanted*/,
            std::function<void(const store::outcome&, std::vector<store::item>)> /*done*/) override {}
  void copy_to(std::filesystem::path /*file*/, std::function<void(const store::outcome&)> /*done*/) override {
  }
};

}  // namespace

// The input is a witness's stamp, the length of the first row, and then both rows.
void fuzz_one(std::string_view input) {
  static touchline::io::loop loop;
  silent_disk disk;
  sessions::write_ahead_log wal(loop, disk, [] {});
  const auto witnessed = sessions::disk_keys::number_at<std::uint64_t>(input, 0);
  const auto stamp_bytes = sessions::disk_keys::number_at<std::uint8_t>(input, sizeof witnessed);
  input.remove_prefix(std::min(input.size(), sizeof witnessed + 1));
  const std::string_view stamp_row = input.substr(0, stamp_bytes);

  sessions::ledger_stamp first(wal);
  const std::vector<store::edit> rows = first.load(stamp_row, input.substr(stamp_row.size()));
  sessions::ledger_stamp second(wal);
  require(std::ranges::equal(second.load(rows.at(0).value, rows.at(1).value), rows, {}, &store::edit::value,
                             &store::edit::value));

  const std::uint64_t highest =
      std::max(witnessed, sessions::disk_keys::number_at<std::uint64_t>(rows[0].value, 1));
  first.compare(witnessed, 1'800'000'000'000);
  if (highest < std::numeric_limits<std::int64_t>::max()) {  // no disk gets that far
    require(first.first_own() > highest);
    require(!first.compare(witnessed, 0) && !first.compare(first.first_own(), 0));
  }
}
