#include "cluster/map_view.h"

#include <algorithm>
#include <cmath>

#include "cluster/regions.h"

namespace touchline::cluster {

map_view::map_view(node_id self, cluster_map first) : self_(self), map_(std::move(first)) {
  index();
}

bool map_view::adopt(cluster_map newer) {
  if (newer.epoch() <= map_.epoch()) {
    return false;
  }
  if (const std::vector<page_id> lacking = pages_.lacking(newer.revocation_pages()); !lacking.empty()) {
    if (std::string page = next_page_of(map_); std::ranges::count(lacking, id_of_page(page)) > 0) {
      pages_.add(share(std::move(page)));
    }
  }
  if (!pages_.lacking(newer.revocation_pages()).empty()) {
    if (newer.epoch() > newest_epoch()) {
      waiting_ = std::move(newer);
    }
    return false;
  }
  if (newer.epoch() >= newest_epoch()) {
    waiting_.reset();
  }
  map_ = std::move(newer);
  index();
  for (const auto& watcher : watchers_) {
    watcher();
  }
  return true;
}

void map_view::add_page(shared_bytes bytes) {
  pages_.add(std::move(bytes));
  if (waiting_ && awaited_pages().empty()) {
    adopt(*std::exchange(waiting_, std::nullopt));
  }
}

std::vector<page_id> map_view::awaited_pages() const {
  return waiting_ ? pages_.lacking(waiting_->revocation_pages()) : std::vector<page_id>();
}

void map_view::index() {
  machines_.assign(map_.sites_size(), {});
  origins_ = started_origins(map_, self_);
  voters_ = voters_among(map_, origins_);
  for (node_id id = 0; knows(id); ++id) {
    if (node(id).role() == edge && node(id).state() != removed) {
      machines_.at(node(id).site()).push_back(id);
    }
  }
}

double round_trip_ms(const cluster_map& map, site_id a, site_id b) {
  const site_entry& from = map.sites(static_cast<int>(a));
  const site_entry& to = map.sites(static_cast<int>(b));
  return std::hypot(from.x() - to.x(), from.y() - to.y());
}

std::vector<site_id> sites_near(const cluster_map& map, site_id from) {
  std::vector<site_id> others;
  for (site_id site = 0; site < static_cast<site_id>(map.sites_size()); ++site) {
    if (site != from) {
      others.push_back(site);
    }
  }
  std::ranges::stable_sort(others, {}, [&](site_id site) { return round_trip_ms(map, from, site); });
  return others;
}

}  // namespace touchline::cluster
