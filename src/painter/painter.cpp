// The module that draws bands: it fits a row of items into a band's width.
#include <algorithm>
#include <cmath>
#include <vector>

#include "painter/items.h"

namespace touchline::painter {
namespace {

using nlohmann::json;
using item_list = std::vector<std::unique_ptr<item>>;

constexpr double margin = 18;
constexpr double gap = 10;
constexpr double divider = 2;
/// Text that is too wide is set this much smaller before any of it is cut.
constexpr double small_type = 0.85;

item_list make_items(const band_context& band, const json& contents) {
  item_list items;
  bool has_logo = false;
  for (const json& content : contents) {
    const json& kind = content.at("kind");
    if (kind == "logo") {
      items.push_back(make_logo(band, content));
      has_logo = items.back() != nullptr;
    } else if (kind != "text") {
      items.push_back(make_graphic(band, content));
    } else if (!content.at("text").get_ref<const std::string&>().empty() &&
               !(has_logo && content.value("without_logo_only", false))) {
      items.push_back(make_text(band, content));
    }
  }
  std::erase(items, nullptr);
  return items;
}

/// With no item that shrinks wider than `limit`. Each that shows has a gap after it.
double width_of(const item_list& items, double gap_width, double limit) {
  double total = -gap_width;
  for (const auto& each : items) {
    const double width = each->shrinks() ? std::min(each->width(), limit) : each->width();
    total += width > 0 ? width + gap_width : 0;
  }
  return total;
}

void draw_row(const item_list& items, const rectangle& room, double gap_width, bool right_to_left) {
  double limit = room.width;
  if (width_of(items, gap_width, 2 * room.width) > room.width) {
    std::ranges::for_each(items, [](const auto& each) { each->set_type_scale(small_type); });
  }
  // The longest texts are cut first.
  while (limit > gap_width && width_of(items, gap_width, limit) > room.width) {
    limit -= gap_width / 2;
  }
  const auto growing = static_cast<double>(std::ranges::count_if(items, &item::grows));
  const double spare = std::max(0.0, room.width - width_of(items, gap_width, limit)) / std::max(growing, 1.0);
  double used = 0;
  for (const auto& each : items) {
    const double own = each->shrinks() ? std::min(each->width(), limit) : each->width();
    const double width = own + (each->grows() ? spare : 0);
    each->draw({room.x + (right_to_left ? room.width - used - width : used), room.y, width, room.height});
    used += width + (own > 0 ? gap_width : 0);
  }
}

class cairo_painter final : public pixels::painter {
 public:
  [[nodiscard]] std::string paint(const pixels::paint_job& job) const override {
    const json content = json::parse(job.content);
    const canvas target(job);
    std::string flaw;
    const band_context band{target, job, colour::parse(content.at("background")),
                            content.value("language", "en"), flaw};
    target.use(band.background);
    cairo_paint(target.context());
    const rectangle shown{0, 0, static_cast<double>(job.width), static_cast<double>(job.height)};
    if (job.divided) {
      target.fill({0, 0, std::ceil(divider * job.scale), shown.height}, {});
    }
    draw_row(make_items(band, content.at("items")),
             shown.centred(shown.width - (2 * margin * job.scale), shown.height), gap * job.scale,
             content.at("rtl"));
    return flaw;
  }
};

}  // namespace
}  // namespace touchline::painter

const touchline::pixels::painter* touchline_painter() {
  static const touchline::painter::cairo_painter instance;
  return &instance;
}
