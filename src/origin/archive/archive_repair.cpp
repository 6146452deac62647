#include "origin/archive/archive_repair.h"

namespace touchline::origin {
namespace {

constexpr millis stock_period_ms = 500;

std::size_t missing_from(const shelf_state& disk) {
  return disk.pages.missing() + disk.unread;
}

}  // namespace

archive_repair::archive_repair(const archive_context& context, archive_store& store, index_writer& indexes)
    : context_(context),
      disk_(context, store, place::disk),
      rebuilder_(context, store, indexes),
      timer_(context.clock, util::priority::upkeep) {
  if (context.bucket) {
    bucket_.emplace(context, store, place::bucket);
  }
  store.on_doubt([this](place where, const archive::item& blob) {
    (where == place::disk ? disk_ : *bucket_).doubt(blob);
  });
  missing_pages_.Set(1);  // until it knows which matches there are
  timer_.every(stock_period_ms, [this] { take_stock(); });
}

std::size_t archive_repair::missing_pages() const {
  return missing_from(disk_.state()) + (context_.feed.current() ? 0 : 1);
}

bool archive_repair::has_caught_up() const {
  if (!caught_up_ && context_.feed.current()) {
    const lack_counts pages = disk_.state().pages;
    caught_up_ = pages.missing() == pages[lack::out_of_reach];
  }
  return caught_up_;
}

void archive_repair::take_stock() {
  shelf_state disk = disk_.state();
  shelf_state bucket = bucket_ ? bucket_->state() : shelf_state();
  missing_pages_.Set(static_cast<double>(missing_pages()));
  lost_pages_.Set(static_cast<double>(disk.pages[lack::lost] + bucket.pages[lack::lost]));
  for (const match_id match : disk.with_losses) {
    rebuilder_.review(context_.feed.matches().at(match).video());
  }
  problems_.clear();
  const std::string& self = context_.view.node(context_.view.self()).name();
  if (disk.overdue > 0) {
    problems_.push_back(
        fmt::format("{} cannot mend {} pages of its archive: {}", self, disk.overdue, disk.cause));
  }
  if (bucket.overdue > 0) {
    problems_.push_back(fmt::format("{} cannot check or trim the archive's bucket: {}", self, bucket.cause));
  }
  if (!disk.in_unknown_bucket.empty()) {
    problems_.push_back(fmt::format(
        "the archive of {} is in a bucket, which the settings of {} lack; give it [archive] and restart it",
        context_.feed.matches().at(*disk.in_unknown_bucket.begin()).video().info().name(), self));
  }
  if (disk.with_losses.merge(bucket.with_losses); !disk.with_losses.empty()) {
    const std::size_t others = disk.with_losses.size() - 1;
    problems_.push_back(fmt::format(
        "some of the archive of {}{} is lost; copy its files back from a backup, or delete the match",
        context_.feed.matches().at(*disk.with_losses.begin()).video().info().name(),
        others == 0 ? "" : fmt::format(" and {} more", others)));
  }
}

}  // namespace touchline::origin
