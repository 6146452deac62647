#include "charts/plot.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace touchline::charts {
namespace {

constexpr double width = 640;
constexpr double height = 240;
constexpr double left = 48;
constexpr double right = width - 14;
constexpr double top = 30;
constexpr double bottom = height - 22;
constexpr std::size_t max_in_legend = 12;

/// 1, 2 or 5 times a power of ten, cutting the span into at most about this many parts.
double tick_step(double span, double parts) {
  const double power = std::pow(10, std::floor(std::log10(span / parts)));
  const double min = span / parts / power;
  for (const double factor : {1, 2, 5}) {
    if (min <= factor) {
      return factor * power;
    }
  }
  return 10 * power;
}

std::string short_number(double value) {
  if (value >= 1e6) {
    return fmt::format("{:g}M", value / 1e6);
  }
  return value >= 1e3 ? fmt::format("{:g}k", value / 1e3) : fmt::format("{:g}", value);
}

std::string colour(std::size_t line) {
  constexpr std::size_t golden_angle = 137;
  return fmt::format("hsl({} 70% {}%)", (210 + line * golden_angle) % 360, line % 2 == 0 ? 45 : 52);
}

class frame {
 public:
  frame(const plot& chart, double duration_s) : duration_s_(duration_s) {
    double max = std::max(chart.limit.value_or(0), 1.0);
    for (const plot_line& line : chart.lines) {
      for (const std::optional<double>& value : line.values) {
        max = std::max(max, value.value_or(0));
      }
    }
    step_ = tick_step(max, 5);
    steps_ = static_cast<int>(std::ceil(max / step_));
  }

  [[nodiscard]] double x(double at_s) const {
    return std::lerp(left, right, std::clamp(at_s / duration_s_, 0.0, 1.0));
  }
  [[nodiscard]] double y(double value) const { return std::lerp(bottom, top, value / step_ / steps_); }

  [[nodiscard]] std::string axes() const {
    std::string svg;
    for (int tick = 0; tick <= steps_; ++tick) {
      svg += fmt::format(
          R"(<path class="grid" d="M{0} {1:.1f}H{2}"/><text x="{3}" y="{1:.1f}" dy="4" text-anchor="end">{4}</text>)",
          left, y(tick * step_), right, left - 6, short_number(tick * step_));
    }
    const double unit_s = duration_s_ < 1000 ? 1 : 60;
    const double step_s = unit_s * tick_step(duration_s_ / unit_s, 8);
    for (int tick = 0; tick * step_s <= duration_s_; ++tick) {
      svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g} {}</text>)", x(tick * step_s),
                         height - 5, tick * step_s / unit_s, unit_s == 1 ? "s" : "min");
    }
    return svg;
  }

  [[nodiscard]] std::string path(const plot_line& line) const {
    std::string steps;
    bool drawing = false;
    for (std::size_t i = 0; i < std::min(line.values.size(), line.at_s.size()); ++i) {
      if (const std::optional<double>& value = line.values[i]) {
        steps += fmt::format("{}{:.1f} {:.1f}{}", drawing ? 'L' : 'M', x(line.at_s[i]), y(*value),
                             drawing ? "" : "h0");
      }
      drawing = line.values[i].has_value();
    }
    return steps;
  }

 private:
  double duration_s_;
  double step_;
  int steps_;
};

}  // namespace

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(
      {text.data(), text.size()},
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

std::string draw(const plot& chart, const std::vector<plot_band>& bands, double duration_s) {
  const frame area(chart, duration_s);
  std::string svg;
  for (std::size_t i = 0; i < bands.size(); ++i) {
    const double from = area.x(bands[i].from_s);
    svg += fmt::format(
        R"(<rect x="{0:.1f}" y="{1}" width="{2:.1f}" height="{3}"/><text class="band" x="{0:.1f}" y="{4}">{5}</text>)",
        from, top, std::max(area.x(bands[i].to_s) - from, 2.0), bottom - top, top - (i % 2 == 0 ? 4 : 16),
        escape_html(bands[i].label));
  }
  svg += area.axes();
  std::string legend;
  if (chart.limit) {
    svg += fmt::format(R"(<path class="limit" d="M{} {:.1f}H{}"/>)", left, area.y(*chart.limit), right);
    legend = fmt::format("<span>┄ {}</span>", escape_html(chart.limit_name));
  }
  for (std::size_t i = 0; i < chart.lines.size(); ++i) {
    const std::string name = escape_html(chart.lines[i].name);
    svg += fmt::format(R"(<path class="line" stroke="{}" d="{}"><title>{}</title></path>)", colour(i),
                       area.path(chart.lines[i]), name);
    if (chart.lines.size() <= max_in_legend) {
      legend += fmt::format(R"(<span><b style="color:{}">━</b> {}</span>)", colour(i), name);
    }
  }
  return fmt::format(
      R"(<figure><h2>{0}</h2><svg viewBox="0 0 {1} {2}" role="img" aria-label="{0}">{3}</svg><figcaption>{4}</figcaption></figure>)",
      escape_html(chart.title), width, height, svg, legend);
}

}  // namespace touchline::charts
