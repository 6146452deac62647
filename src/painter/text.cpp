// Text, shaped by Pango, which also finds a font for each script and orders text that runs both ways.
#include <pango/pangocairo.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <mutex>

#include "painter/items.h"

namespace touchline::painter {
namespace {

constexpr const char* font_families = "Inter, Noto Sans Arabic UI, Noto Sans, sans-serif";
/// Of the size. Capitals and digits are centred in the band, whatever else is on the line.
constexpr double capital_height = 0.727;
constexpr double box_padding = 0.3;
constexpr double box_height = 1.28;
/// Sizes of wrapped text, in a picture 1280 wide.
constexpr int largest_wrapped_size = 18;
constexpr int smallest_legible_size = 12;
/// None of these is a surname.
constexpr std::array name_suffixes{"Jr", "Jr.", "Junior", "Júnior", "Filho", "II", "III"};

/// Held while Pango lays text out, though each thread has its own fonts. Pango guards the measuring of a font
/// with one flag for the whole process (`in_get_metrics` in pangocairo-font.c). A thread that finds it set
/// keeps a character width of 0 for that font, which moves line breaks.
std::mutex layout_mutex;

PangoContext* shared_context() {
  thread_local const auto context = [] {
    owned<PangoContext, g_object_unref> made(
        pango_font_map_create_context(pango_cairo_font_map_get_default()));
    const owned<cairo_font_options_t, cairo_font_options_destroy> options(cairo_font_options_create());
    cairo_font_options_set_antialias(options.get(), CAIRO_ANTIALIAS_GRAY);
    cairo_font_options_set_hint_style(options.get(), CAIRO_HINT_STYLE_SLIGHT);
    pango_cairo_context_set_font_options(made.get(), options.get());
    return made;
  }();
  return context.get();
}

class text final : public item {
 public:
  text(const band_context& band, const nlohmann::json& content)
      : band_(band), content_(content), layout_(pango_layout_new(shared_context())) {
    set_words(content.at("text"));
    if (!band.font.empty() &&
        pango_font_map_get_family(pango_cairo_font_map_get_default(), band.font.c_str()) == nullptr) {
      band.flaw = "No font here is called \"" + band.font +
                  "\". Spell it as `fc-list : family` does, or install it on every node and restart them.";
    }
    pango_layout_set_single_paragraph_mode(layout_.get(), TRUE);
    const owned<PangoAttrList, pango_attr_list_unref> attributes(pango_attr_list_new());
    pango_attr_list_insert(attributes.get(),
                           pango_attr_language_new(pango_language_from_string(band.language.c_str())));
    // Digits of one width keep a clock from jittering.
    pango_attr_list_insert(attributes.get(), pango_attr_font_features_new("tnum"));
    pango_layout_set_attributes(layout_.get(), attributes.get());
    set_font(1);
  }

  [[nodiscard]] double width() const override {
    if (content_.contains("width")) {
      return content_.at("width").get<double>() * band_.job.scale;
    }
    return extents().width + (content_.contains("box") ? 2 * box_padding * size_ : 0);
  }
  [[nodiscard]] bool shrinks() const override {
    return !content_.contains("width") && !content_.contains("box");
  }
  bool shorten() override {
    if (!content_.contains("short")) {
      return false;
    }
    std::string shorter = content_.at("short");
    if (shorter.empty()) {
      shorter = words_.substr(words_.find(' ') + 1);
      shorter = std::ranges::count(name_suffixes, shorter) == 0 ? shorter : words_;
    }
    const bool changes = !shorter.empty() && shorter != words_;
    set_words(changes ? shorter : words_);
    return changes;
  }
  void set_type_scale(double share) override { set_font(share); }

  void draw(const rectangle& slot) override {
    if (content_.contains("box")) {
      band_.target.fill(slot.centred(slot.width, box_height * size_), colour::parse(content_.at("box")),
                        size_ / 6);
    }
    if (shrinks() && slot.width < width()) {
      content_.contains("wrap") ? wrap_in(slot) : cut_to(slot.width);
    }
    if (pango_layout_get_unknown_glyphs_count(laid_out()) > 0) {
      band_.flaw = '"' + words_ + "\" has a character that no font here can draw. Leave that out.";
    }
    const PangoRectangle used = extents();
    const double top = pango_layout_get_line_count(laid_out()) > 1
                           ? (slot.height - used.height) / 2
                           : ((slot.height + (capital_height * size_)) / 2) -
                                 pango_units_to_double(pango_layout_get_baseline(laid_out()));
    // Tiny glyphs overhang their advances, and would leave the safe area.
    const rectangle limit = slot.inset(-std::floor(band_.job.scale));
    cairo_rectangle(band_.target.context(), std::round(limit.x), slot.y, std::round(limit.width),
                    slot.height);
    cairo_clip(band_.target.context());
    cairo_move_to(band_.target.context(), std::round(slot.x + ((slot.width - used.width) / 2) - used.x),
                  std::round(slot.y + top));
    band_.target.use(ink());
    pango_cairo_show_layout(band_.target.context(), laid_out());
    cairo_reset_clip(band_.target.context());
  }

 private:
  void set_words(std::string words) {
    words_ = std::move(words);
    pango_layout_set_text(layout_.get(), words_.data(), static_cast<int>(words_.size()));
  }

  [[nodiscard]] colour ink() const {
    if (content_.contains("box")) {
      return colour::parse(content_.at("box")).ink();
    }
    return content_.contains("colour") ? colour::parse(content_.at("colour")) : band_.ink;
  }

  void set_font(double share) {
    size_ = std::round(content_.at("size").get<double>() * band_.job.scale * share);
    const owned<PangoFontDescription, pango_font_description_free> font(pango_font_description_new());
    pango_font_description_set_family(font.get(),
                                      (band_.font + (band_.font.empty() ? "" : ",") + font_families).c_str());
    pango_font_description_set_weight(font.get(),
                                      content_.at("bold") == true ? PANGO_WEIGHT_BOLD : PANGO_WEIGHT_MEDIUM);
    pango_font_description_set_absolute_size(font.get(), size_ * PANGO_SCALE);
    pango_layout_set_font_description(layout_.get(), font.get());
  }

  void cut_to(double width) {
    pango_layout_set_width(layout_.get(), pango_units_from_double(width));
    pango_layout_set_ellipsize(layout_.get(), PANGO_ELLIPSIZE_END);
  }

  /// The end of a sponsor's text is where its warning is, so it is never cut.
  void wrap_in(const rectangle& slot) {
    pango_layout_set_width(layout_.get(), pango_units_from_double(slot.width));
    pango_layout_set_alignment(layout_.get(), PANGO_ALIGN_CENTER);
    int size = largest_wrapped_size + 1;
    for (bool fits = false; !fits && size > 4;) {
      set_font(--size / content_.at("size").get<double>());
      pango_layout_set_wrap(layout_.get(),
                            size > smallest_legible_size ? PANGO_WRAP_WORD : PANGO_WRAP_WORD_CHAR);
      pango_layout_set_spacing(layout_.get(), -PANGO_SCALE * static_cast<int>(std::ceil(size_ / 8)));
      fits = extents().height <= slot.height && extents().width <= std::ceil(slot.width);
    }
    if (size > smallest_legible_size) {
      balance_lines(slot.width);
    } else if (size < smallest_legible_size) {
      band_.flaw = '"' + words_ + "\" is too long to be read in its band. Shorten it.";
    }
  }

  /// So that no word is left alone on the last.
  void balance_lines(double width) {
    const int lines = pango_layout_get_line_count(laid_out());
    while (width > 2 * size_) {
      const double tried = width - size_;
      pango_layout_set_width(layout_.get(), pango_units_from_double(tried));
      if (pango_layout_get_line_count(laid_out()) > lines || extents().width > tried) {
        break;
      }
      width = tried;
    }
    pango_layout_set_width(layout_.get(), pango_units_from_double(width));
  }

  /// Whatever reads the layout gets it here. Pango keeps the lines until the next change.
  [[nodiscard]] PangoLayout* laid_out() const {
    const std::scoped_lock lock(layout_mutex);
    pango_layout_get_extents(layout_.get(), nullptr, nullptr);
    return layout_.get();
  }

  [[nodiscard]] PangoRectangle extents() const {
    PangoRectangle logical{};
    pango_layout_get_pixel_extents(laid_out(), nullptr, &logical);
    return logical;
  }

  const band_context& band_;
  const nlohmann::json& content_;
  owned<PangoLayout, g_object_unref> layout_;
  std::string words_;
  double size_ = 0;
};

}  // namespace

std::unique_ptr<item> make_text(const band_context& band, const nlohmann::json& content) {
  return std::make_unique<text>(band, content);
}

}  // namespace touchline::painter
