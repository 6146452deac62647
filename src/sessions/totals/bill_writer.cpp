#include "sessions/totals/bill_writer.h"

#include <algorithm>

#include "sessions/model/record_codec.h"
#include "sessions/storage/partition.h"
#include "sessions/totals/interval_survey.h"
#include "sessions/totals/session_export.h"

namespace touchline::sessions {
namespace {

/// A shard takes three round trips and two flushes, and the whole bill has 15 s.
std::uint32_t shards_billed_at_once(std::uint32_t shards) {
  return std::max(std::min(shards, 16U), shards / 8);
}

class bill_writer : public std::enable_shared_from_this<bill_writer> {
 public:
  bill_writer(quorum_client& quorum, match_id match, bill_id bill, millis as_of_ms,
              std::function<void(const totals&)> done)
      : quorum_(quorum),
        match_(match),
        as_of_ms_(as_of_ms),
        counted_{.is_final = true, .bill = bill},
        done_(std::move(done)) {}

  void start() {
    while (next_shard_ < shards_billed_at_once(counted_.bill.shards)) {
      start_shard();
    }
  }

 private:
  struct progress {
    shard_id shard = 0;
    std::optional<std::uint64_t> cursor;  // nothing once the shard has been read
    std::uint64_t impressions = 0;
  };

  /// Calls the method with these arguments and then the callback's, unless the writer has been dropped.
  auto then(auto method, auto... arguments) {
    return [weak = weak_from_this(), method, arguments...](const auto& result) {
      if (const auto self = weak.lock()) {
        (*self.*method)(arguments..., result);
      }
    };
  }

  void start_shard() {
    const shard_id shard = next_shard_++;
    wire::batch batch = closing_batch();
    batch.set_flush(wire::flush_now);
    write({shard, std::uint64_t{shard} * bucket_count}, batch);
  }

  [[nodiscard]] wire::batch closing_batch() const {
    wire::batch batch;
    batch.set_match(match_);
    batch.set_with_deliveries(counted_.bill.with_deliveries);
    pack_mark(*batch.mutable_records(), bill_mark{.closed = true});
    return batch;
  }

  void read(const progress& at) {
    read_export_page(quorum_, at.shard + 1, closing_batch(), *at.cursor, then(&bill_writer::copy_page, at));
  }

  static std::vector<run> copy(const std::vector<impression_run>& runs, progress& at) {
    std::vector<run> copied;
    for (const auto& [first, last, sponsor] : runs) {
      at.impressions += copied.emplace_back(run{first, last, 0, sponsor}).length();
    }
    return copied;
  }

  void copy_page(progress at, const std::optional<session_page>& page) {
    if (!page) {
      read(at);
      return;
    }
    wire::batch batch;
    batch.set_match(match_);
    batch.set_flush(wire::flush_now);
    for (const session_runs& each : page->sessions) {
      billed_runs billed{counted_.bill.number, copy(each.runs, at), copy(each.delivered, at),
                         copy(each.redirected, at)};
      for (const run& acknowledged : billed.runs) {
        counted_.by_sponsor.resize(
            std::max<std::size_t>(counted_.by_sponsor.size(), acknowledged.sponsor + 1));
        counted_.by_sponsor[acknowledged.sponsor] += acknowledged.length();
      }
      pack(*batch.mutable_records(), session_key::of(each.session),
           record{.control = control_ref({.billed = std::move(billed)})});
    }
    at.cursor = page->next;
    if (!at.cursor) {
      pack_mark(*batch.mutable_records(),
                bill_mark{.bill = counted_.bill.number, .impressions = at.impressions});
    }
    write(at, batch);
  }

  /// A page is never read again, since some replicas may have taken it as it was.
  void write(const progress& at, const wire::batch& batch) {
    quorum_.call(at.shard, batch, {.on_stored = then(&bill_writer::written, at, batch)});
  }

  void written(const progress& at, const wire::batch& batch, bool stored) {
    if (!stored) {
      write(at, batch);
    } else if (at.cursor) {
      read(at);
    } else if (++shards_written_ == counted_.bill.shards) {
      count_deliveries();
    } else if (next_shard_ < counted_.bill.shards) {
      start_shard();
    }
  }

  void count_deliveries() {
    survey_deliveries(quorum_, counted_.bill.shards, match_, counted_.bill, as_of_ms_,
                      then(&bill_writer::finish));
  }

  void finish(const std::optional<delivery_totals>& deliveries) {
    if (!deliveries) {
      count_deliveries();
      return;
    }
    counted_.delivered = *deliveries;
    done_(counted_);
  }

  quorum_client& quorum_;
  match_id match_;
  millis as_of_ms_;
  totals counted_;
  std::function<void(const totals&)> done_;
  shard_id next_shard_ = 0;
  std::uint32_t shards_written_ = 0;
};

}  // namespace

std::shared_ptr<void> write_bill(quorum_client& quorum, match_id match, bill_id bill, millis as_of_ms,
                                 std::function<void(const totals&)> done) {
  const auto writer = std::make_shared<bill_writer>(quorum, match, bill, as_of_ms, std::move(done));
  writer->start();
  return writer;
}

}  // namespace touchline::sessions
